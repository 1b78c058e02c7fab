#include "training/model.h"

#include <set>

#include "codec/stripes.h"

namespace fedlap::sdk {
namespace {

constexpr int64_t kChunkRowCount = 128;

fedlap_tensor describe_tensor(const ModelFile& file, const ModelTensor& tensor) {
  fedlap_tensor description{};
  description.row_count = tensor.row_count;
  description.column_count = tensor.column_count;
  description.type = tensor.type;
  description.is_interleaved = tensor.is_interleaved;
  description.base = {nullptr, file.get_descriptor(), int64_t(tensor.offset), int64_t(tensor.size_bytes)};
  description.overlay_type = FEDLAP_BF16;
  return description;
}

// Removes value_count values from the start of `source`, and returns them.
fedlap_source take_values(fedlap_source& source, int64_t value_count) {
  fedlap_source part = source;
  part.size_bytes = value_count * sizeof(uint16_t);
  if (source.data) source.data = static_cast<const uint8_t*>(source.data) + part.size_bytes;
  source.file_offset += part.size_bytes;
  return part;
}

}  // namespace

Model::Model(std::shared_ptr<const ModelFile> file, const JobDescriptor& job, const ComputeControl& control)
    : file_(std::move(file)), job_(job), control_(control), stored_blocks_(job.blocks.size()) {
  check_support(job.masking && job.block_type == BlockType::kBfloat16,
                "the job must be masked, with bfloat16 blocks");
  std::set<std::pair<int64_t, fedlap_role>> block_tensors;
  for (size_t block = 0; block < job.blocks.size(); ++block) {
    for (const ModelTensor& tensor : file_->list_block_tensors(job.blocks[block])) {
      check_support(tensor.role < FEDLAP_EMBEDDING && tensor.layer == int64_t(block) &&
                        block_tensors.emplace(block, tensor.role).second,
                    "block ", block, " must have each tensor of layer ", block, " once");
    }
  }
  fedlap_model* engine = nullptr;
  check_engine_status(fedlap_create_model(&file_->get_config(), &engine));
  engine_.reset(engine);
  for (const auto& [name, tensor] : file_->get_tensors()) {
    if (block_tensors.count({tensor.layer, tensor.role})) continue;
    control_.check_cancellation();
    const fedlap_tensor description = describe_tensor(*file_, tensor);
    check_engine_status(fedlap_set_tensor(engine, tensor.layer, tensor.role, &description));
  }
}

fedlap_runs Model::get_runs(size_t first_value, size_t value_count, int stripe_count) {
  const auto [entry, is_new] = runs_.try_emplace({first_value, value_count, stripe_count});
  std::vector<uint32_t>& runs = entry->second;
  if (is_new)
    visit_runs(first_value, value_count, stripe_count,
               [&](size_t offset, size_t, int) { runs.push_back(offset / kRunSize); });
  return {runs.data(), int64_t(runs.size())};
}

void Model::set_block(int block, StoredBlock stored) {
  const BlockLayout& layout = job_.blocks.at(block);
  check_input(stored.stripe_count >= 0 && stored.stripe_count <= kStripeCount &&
                  uint64_t(stored.values.size_bytes) ==
                      sizeof(uint16_t) * count_values(layout.parameter_count, stored.stripe_count),
              "block ", block, " does not have ", stored.values.size_bytes, " bytes in ", stored.stripe_count,
              " stripes");
  stored_blocks_[block].reset();
  fedlap_source remaining_values = stored.values;
  size_t first_value = 0, trained_offset = 0;
  for (const ModelTensor& tensor : file_->list_block_tensors(layout)) {
    const size_t value_count = tensor.row_count * tensor.column_count;
    fedlap_tensor description = describe_tensor(*file_, tensor);
    if (stored.stripe_count == kStripeCount) {
      description.type = FEDLAP_BF16;
      description.is_interleaved = false;
      description.base = take_values(remaining_values, value_count);
    } else {
      description.overlay_runs = get_runs(first_value, value_count, stored.stripe_count);
      description.overlay = take_values(remaining_values, description.overlay_runs.count * kRunSize);
    }
    description.trained_runs = get_runs(first_value, value_count, job_.masking->max_stripes);
    description.trained_offset = trained_offset;
    check_engine_status(fedlap_set_tensor(engine_.get(), tensor.layer, tensor.role, &description));
    first_value += value_count;
    trained_offset += description.trained_runs.count * kRunSize;
  }
  stored_blocks_[block] = std::move(stored);
}

void Model::check_block(int block) const {
  if (!stored_blocks_.at(block)) throw_error(ErrorCode::kIntegrity, "block ", block, " is not set");
}

// Calls visit_chunk(values, first_value) for consecutive chunks, which are whole runs.
template <class Visitor>
void Model::visit_values(int block, Visitor visit_chunk) const {
  check_block(block);
  std::vector<uint16_t> values;
  size_t first_value = 0;
  for (const ModelTensor& tensor : file_->list_block_tensors(job_.blocks[block])) {
    for (int64_t row = 0; row < tensor.row_count; row += kChunkRowCount, first_value += values.size()) {
      const int64_t row_count = std::min(kChunkRowCount, tensor.row_count - row);
      values.resize(row_count * tensor.column_count);
      check_engine_status(
          fedlap_read_rows(engine_.get(), tensor.layer, tensor.role, row, row_count, values.data()));
      visit_chunk(Span<const uint16_t>(values), first_value);
    }
  }
}

Digest Model::compute_checksum(int block) const {
  Sha256 hash;
  visit_values(block, [&](Span<const uint16_t> values, size_t) { hash.add_bytes(view_bytes(values)); });
  return encode_hex(hash.finish_hash());
}

std::vector<TrainedRange> Model::list_trained_ranges(int block) const {
  std::vector<TrainedRange> ranges;
  size_t stop_value = 0, first = 0;
  for (const TensorLayout& tensor : job_.blocks.at(block).tensors) {
    const size_t stop = count_values(stop_value += tensor.value_count, job_.masking->max_stripes);
    ranges.push_back({&tensor, first, stop - first});
    first = stop;
  }
  return ranges;
}

std::vector<float> Model::read_trained_values(int block) const {
  std::vector<uint16_t> bits;
  visit_values(block, [&](Span<const uint16_t> values, size_t first_value) {
    gather_values(values, first_value, job_.masking->max_stripes, bits);
  });
  std::vector<float> values(bits.size());
  for (size_t index = 0; index < bits.size(); ++index)
    values[index] = convert_to_float(bits[index], job_.block_type);
  return values;
}

std::vector<double> Model::compute_losses(Span<const Example> examples) const {
  return run_engine(examples, nullptr);
}

std::vector<double> Model::accumulate_gradient(Span<const Example> examples, int block,
                                               Span<const float> values, Span<float> gradient) const {
  check_input(values.size() == gradient.size(), "values and gradient differ in size");
  const fedlap_training training{block, values.data(), gradient.data(), int64_t(values.size())};
  return run_engine(examples, &training);
}

std::vector<double> Model::run_engine(Span<const Example> examples, const fedlap_training* training) const {
  for (size_t block = 0; block < stored_blocks_.size(); ++block) check_block(block);
  std::vector<fedlap_example> inputs;
  for (const auto& [ids, targets] : examples)
    inputs.push_back({ids.data(), int64_t(ids.size()), targets.data(), int64_t(targets.size())});
  const fedlap_options options{
      control_.thread_count, control_.memory_bytes,
      [](void* control) -> int32_t { return static_cast<ComputeControl*>(control)->is_cancelled; },
      const_cast<ComputeControl*>(&control_)};
  std::vector<double> losses(inputs.size());
  if (inputs.empty()) return losses;
  check_engine_status(
      fedlap_compute_losses(engine_.get(), inputs.data(), inputs.size(), training, &options, losses.data()));
  return losses;
}

}  // namespace fedlap::sdk
