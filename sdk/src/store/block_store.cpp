#include "store/block_store.h"

#include <sys/mman.h>

#include "codec/stripes.h"

namespace fedlap::sdk {

int count_stored_stripes(const JobDescriptor& job) {
  return std::max({job.masking.value().max_stripes, job.base.value().stripe_count,
                   job.comparison ? job.comparison->stripe_count : 0});
}

std::string format_values_name(const JobDescriptor& job, int block, const Digest& checksum) {
  return "values-" + std::to_string(block) + "-" + std::to_string(count_stored_stripes(job)) + "-" + checksum;
}

BlockStore::BlockStore(Directory& directory, const JobDescriptor& job, BaseReader read_base)
    : directory_(directory),
      job_(job),
      read_base_(std::move(read_base)),
      stripe_count_(count_stored_stripes(job)) {}

void BlockStore::install_patch(int block, const Digest& source, const Digest& checksum, ByteView patch) {
  PatchDecoder decoder(patch, job_.blocks.at(block).parameter_count, job_.block_type);
  // The file would not hold a change of another stripe.
  check_input(decoder.get_stripe_count() <= stripe_count_, "a patch has ", decoder.get_stripe_count(),
              " stripes, expected at most ", stripe_count_);
  const size_t parameter_count = job_.blocks[block].parameter_count;
  StoredValues old = open_values(block, source);
  std::vector<uint16_t> chunk, values;
  values.reserve(count_values(parameter_count, stripe_count_));
  Sha256 hash;
  for (size_t start = 0; start < parameter_count; start += kChunkSize) {
    chunk.resize(std::min(kChunkSize, parameter_count - start));
    read_base_(block, start, chunk);
    if (old.file) old.values = scatter_values<uint16_t>(old.values, start, stripe_count_, chunk);
    decoder.apply_frame(chunk);
    hash.add_bytes(view_bytes(chunk));
    gather_values<uint16_t>(chunk, start, stripe_count_, values);
  }
  if (encode_hex(hash.finish_hash()) != checksum) {
    throw_error(ErrorCode::kIntegrity, "block ", block, " differs from its checksum ", checksum);
  }
  directory_.write_checked_file(format_values_name(job_, block, checksum), view_bytes(values));
}

StoredValues BlockStore::open_values(int block, const Digest& checksum) {
  if (checksum == job_.base->blocks.at(block)) return {};
  const std::string name = format_values_name(job_, block, checksum);
  const auto file = std::make_shared<MappedFile>(directory_.get_path(name));
  try {
    const ByteView bytes = verify_checked_bytes(file->get_bytes(), name);
    const size_t value_count = count_values(job_.blocks.at(block).parameter_count, stripe_count_);
    if (bytes.size() != 2 * value_count)
      throw_error(ErrorCode::kIntegrity, "the file ", name, " has the wrong size");
    // The engine reads the descriptor, so the mapping need not stay resident.
    madvise(const_cast<uint8_t*>(bytes.data()), file->get_bytes().size(), MADV_DONTNEED);
    return {file, {reinterpret_cast<const uint16_t*>(bytes.data()), value_count}};
  } catch (const Error&) {
    directory_.remove_file(name);
    throw;
  }
}

}  // namespace fedlap::sdk
