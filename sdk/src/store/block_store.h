// The revisions of a job's blocks. Each is one file with the values of the leading stripes, and the base
// supplies the rest. A file is named by its block's checksum and is written only if that matches, so the
// directory's listing is the whole state.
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
// The names of all of a block's files, in any job, start with this.
std::string format_values_prefix(int block);

// Calls for different revisions may run concurrently.
class BlockStore {
 public:
  // `directory` and `job` must outlive the store.
  BlockStore(Directory& directory, const JobDescriptor& job, BaseReader read_base);

  // Stores the revision that equals the base. It throws kIntegrity if the base is damaged.
  void install_base(int block);
  // `source` is a stored revision, or empty for a patch without a source. A wrong result throws kIntegrity.
  void install_patch(int block, const Digest& source, const Digest& checksum, ByteView patch);

  // A damaged file is removed, and throws kIntegrity.
  StoredValues open_values(int block, const Digest& checksum);

 private:
  void install_revision(int block, const Digest& source, const Digest& checksum, PatchDecoder* decoder);

  Directory& directory_;
  const JobDescriptor& job_;
  const BaseReader read_base_;
  const int stripe_count_;
};

}  // namespace fedlap::sdk
