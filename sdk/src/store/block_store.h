// The revisions of a job's blocks. Each is one file with the values of the leading stripes, and the base
// supplies the rest. A revision that equals the base has no file. A file is named by its block's checksum,
// and is written only if that matches, so the directory's listing is the whole state.
#pragma once

#include <functional>
#include <memory>

#include "codec/patch.h"
#include "common/mapped_file.h"
#include "protocol/descriptor.h"
#include "store/directory.h"

namespace fedlap::sdk {

// Writes the base's values of `block` from first_value on.
using BaseReader = std::function<void(int block, size_t first_value, Span<uint16_t> values)>;

// The values stay readable while a copy of this exists, also after the file is removed.
struct StoredValues {
  std::shared_ptr<MappedFile> file;
  Span<const uint16_t> values;  // In block order.
};

// Returns the number of leading stripes in which a revision of a masked job with a base can differ from it.
int count_stored_stripes(const JobDescriptor& job);
std::string format_values_name(const JobDescriptor& job, int block, const Digest& checksum);

// Calls for different revisions may run concurrently.
class BlockStore {
 public:
  // `directory` and `job` must outlive the store.
  BlockStore(Directory& directory, const JobDescriptor& job, BaseReader read_base);

  // `source` is a stored revision, or the base. A wrong result throws kIntegrity.
  void install_patch(int block, const Digest& source, const Digest& checksum, ByteView patch);

  // Returns no values for the base. A damaged file is removed, and throws kIntegrity.
  StoredValues open_values(int block, const Digest& checksum);

 private:
  Directory& directory_;
  const JobDescriptor& job_;
  const BaseReader read_base_;
  const int stripe_count_;
};

}  // namespace fedlap::sdk
