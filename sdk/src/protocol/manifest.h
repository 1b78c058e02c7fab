// The verified versions of one job. See docs/formats.md, "Manifest".
#pragma once

#include "protocol/descriptor.h"

namespace fedlap::sdk {

// The bytes of one block from `version` until its next change.
struct Revision {
  int version;
  Digest checksum;
  Digest patch;  // From the previous revision. It is empty at version 0.
  uint64_t patch_size_bytes;
};

class ManifestChain {
 public:
  // `job` must outlive the chain.
  explicit ManifestChain(const JobDescriptor& job) : job_(&job), revisions_(job.blocks.size()) {}

  // Throws kInvalidInput, and changes nothing, unless `text` is the manifest of the next version.
  void append_manifest(std::string_view text);

  // It is -1 before the first manifest.
  int get_latest_version() const { return int(digests_.size()) - 1; }
  // These throw kInvalidInput for a version that the chain lacks.
  const Digest& get_digest(int version) const;
  const Revision& get_revision(int block, int version) const;
  // In ascending order.
  const std::vector<Revision>& list_revisions(int block) const { return revisions_.at(block); }

 private:
  const JobDescriptor* job_;
  std::vector<Digest> digests_;
  std::vector<std::vector<Revision>> revisions_;  // By block.
};

}  // namespace fedlap::sdk
