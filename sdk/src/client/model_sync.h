// Gets a job's files, and the revisions that its rounds need. See docs/protocol.md, "Downloads".
#pragma once

#include "client/download.h"
#include "gguf/model_file.h"

namespace fedlap::sdk {

class ModelSync {
 public:
  // host_base_path names a GGUF file that may be the job's base, or is empty. `chain` has version 0.
  // It throws kUnsupported unless the job has a GGUF base and a compiled template.
  ModelSync(Context& context, std::shared_ptr<const JobDescriptor> job, const ManifestChain& chain,
            std::string host_base_path);

  // `assignments` have valid rounds. Without is_training it gets only the latest version.
  void advance(const std::map<int, Assignment>& assignments, bool is_training);

  // Returns the bytes that the latest version still needs.
  uint64_t count_missing_bytes() const;
  // While a resync is due, the store has no version.
  bool has_version(int version) const;
  std::vector<BlockRevision> open_version(int version);
  // Returns RoundPlan::reference_blocks. No round waits for the reference of a training job.
  std::optional<std::map<int, BlockRevision>> open_reference(int round);
  bool can_start_round(int round) const;
  LearnerFiles get_files() const { return {assets_[1].path, assets_[0].path}; }

 private:
  struct AssetFile {
    Asset asset;
    std::vector<std::string> unverified_paths;
    std::string path{};  // It is empty until the file is verified.
  };
  struct Target {
    int block;
    Revision revision;
  };
  struct Source {
    std::string path;
    Digest checksum;      // Of the revision to which the patch applies.
    uint64_t size_bytes;  // It is estimated unless the path is a blob's.
    bool is_resync;
  };

  bool advance_assets();
  std::vector<Target> list_targets(const std::map<int, Assignment>& assignments, bool is_training) const;
  void append_version(std::vector<Target>& targets, int version) const;
  bool has_revision(int block, const Digest& checksum) const;
  bool needs_resync(const Target& target) const;
  bool is_missing(const Target& target) const;
  Source choose_source(const Target& target) const;
  void start_download(const Target& target);
  void remove_unused_files(const std::vector<Target>& targets);
  BlockRevision open_revision(int block, const Digest& checksum);

  Context& context_;
  const std::shared_ptr<const JobDescriptor> job_;
  const ManifestChain& chain_;
  std::vector<AssetFile> assets_;  // The template, and the base.
  std::future<void> verification_;
  std::shared_ptr<BlockStore> blocks_;         // It is null until the assets are verified.
  std::map<std::string, StoredValues> files_;  // By name. The values are empty until they are opened.
  std::unique_ptr<Download> download_;
  std::optional<std::pair<Target, Source>> downloaded_revision_;
  int cleaned_version_ = -1;
  bool is_training_ = false;
};

}  // namespace fedlap::sdk
