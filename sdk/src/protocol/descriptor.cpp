#include "protocol/descriptor.h"

#include <cfloat>
#include <cmath>

#include "codec/stripes.h"
#include "common/json.h"

namespace fedlap::sdk {
namespace {

constexpr double kMinPositive = DBL_TRUE_MIN;
constexpr size_t kMaxBlockCount = 1024, kMaxPeriodCount = 64;

template <class Parser>
auto parse_items(const JsonView& array, Parser parse_item) {
  std::vector<decltype(parse_item(array))> items;
  for (const JsonView& item : array.list_items()) items.push_back(parse_item(item));
  return items;
}

std::vector<Digest> parse_checksums(const JsonView& array, size_t block_count) {
  auto digests = parse_items(array, [](const JsonView& item) { return item.get_hex(); });
  check_input(digests.size() == block_count, array.get_path(), " must have ", block_count, " checksums");
  return digests;
}

std::vector<int64_t> parse_shape(const JsonView& array) {
  return parse_items(array, [](const JsonView& item) { return item.get_integer(0, INT32_MAX); });
}

TensorLayout parse_tensor(const JsonView& tensor) {
  TensorLayout result{tensor["name"].get_string(), parse_shape(tensor["shape"]), 1,
                      tensor["rate_factor"].get_number_or(1, kMinPositive, 1)};
  for (const int64_t size : result.shape) {
    check_input(uint64_t(result.value_count) * size <= INT32_MAX, tensor.get_path(), " has too many values");
    result.value_count *= size;
  }
  return result;
}

BlockLayout parse_block(const JsonView& block) {
  BlockLayout result{size_t(block["parameter_count"].get_integer(1, INT32_MAX)),
                     parse_items(block["tensors"], parse_tensor)};
  uint64_t value_count = 0;
  for (const TensorLayout& tensor : result.tensors) value_count += tensor.value_count;
  check_input(value_count == result.parameter_count, block.get_path(), " has tensors of ", value_count,
              " values, and the parameter_count ", result.parameter_count);
  return result;
}

Asset parse_asset(const JsonView& asset) {
  return {asset["file_name"].get_identifier(128), asset["digest"].get_hex(),
          uint64_t(asset["size_bytes"].get_integer())};
}

ModelBase parse_base(const JsonView& base, size_t block_count) {
  const auto parse_base_tensor = [](const JsonView& tensor) {
    return BaseTensor{tensor["name"].get_string(), tensor["type"].get_string(), parse_shape(tensor["shape"]),
                      uint64_t(tensor["offset"].get_integer()), tensor["head_size"].get_integer_or(0)};
  };
  return {parse_checksums(base["blocks"], block_count),
          int(base["stripe_count"].get_integer(0, kStripeCount)),
          base["file"].is_null() ? std::nullopt : std::optional(parse_asset(base["file"])),
          parse_items(base["tensors"], parse_base_tensor)};
}

Guarantee parse_guarantee(const JsonView& guarantee) {
  Guarantee result;
  result.epsilon = guarantee["epsilon"].get_number(0.01, 100);
  result.delta = guarantee["delta"].get_number_or(1e-6, 1e-12, 1e-6);
  result.total_epsilon = guarantee["total_epsilon"].get_number_or(INFINITY, 0.01, 100);
  result.account = guarantee["account"].get_string_or();
  check_input(result.account.size() <= 64, guarantee["account"].get_path(), " exceeds 64 characters");
  result.noise_correlation = guarantee["noise_correlation"].get_number_or(0, 0, 0.99);
  result.statistics_share = guarantee["statistics_share"].get_number_or(0.5, 0.001, 0.99);
  result.budget_per_round = guarantee["budget_per_round"].get_number_or(1, 1e-12, 1e4);
  result.spending_exponent = guarantee["spending_exponent"].get_number_or(1, 1, 100);
  result.planned_rounds = guarantee["planned_rounds"].get_integer_or(1e9, 1, 1e9);
  return result;
}

Masking parse_masking(const JsonView& masking) {
  Masking result;
  result.envelope_key = decode_hex(masking["envelope_key"]["public_key"].get_hex());
  result.envelope_key_signature = decode_hex(masking["envelope_key"]["signature"].get_hex(64));
  result.ring_bits = masking["ring_bits"].get_integer(12, 32);
  check_input(result.ring_bits % 4 == 0 && result.ring_bits != 28, "ring_bits must be 12, 16, 20, 24 or 32");
  result.max_level = masking["max_level"].get_integer(1, (1 << 24) - 1);
  result.max_stripes = masking["max_stripes"].get_integer(1, kStripeCount);
  result.min_stripes = masking["min_stripes"].get_integer(1, result.max_stripes);
  result.evaluation_set_count = masking["evaluation_set_count"].get_integer_or(1, 1, 3);
  check_input(result.evaluation_set_count != 2, "evaluation_set_count must be 1 or 3");
  result.min_sum_size = masking["min_sum_size"].get_integer(2);
  result.scale = masking["scale"].get_number(kMinPositive, 1e12);
  result.clip_level = masking["clip_level"].get_number(kMinPositive, 1e12);
  result.noise_multiplier = masking["noise_multiplier"].get_number(0, 1e4);
  result.rate_factor = masking["rate_factor"].get_number(kMinPositive, 1e12);
  result.vector_rate_factor = masking["vector_rate_factor"].get_number_or(1, kMinPositive, 1e12);
  result.gain_clip = masking["gain_clip"].get_number_or(4, kMinPositive, 1e12);
  if (!masking["guarantee"].is_null()) result.guarantee = parse_guarantee(masking["guarantee"]);
  return result;
}

void parse_spec(const JsonView& spec, JobDescriptor& job) {
  job.rounds = spec["rounds"].get_integer(1, 10000);
  job.clients_per_round = spec["clients_per_round"].get_integer(2, INT32_MAX);
  job.local_steps = spec["local_steps"].get_integer_or(20, 1, 65536);
  job.batch_size = spec["batch_size"].get_integer_or(1, 1, 1024);
  job.max_length = spec["max_length"].get_integer_or(512, 8, 131072);
  job.seed = spec["seed"].get_integer_or(1);
  job.has_overlap = spec["overlap"].get_boolean_or(true);
  job.round_seconds = spec["round_seconds"].get_number_or(0, 1, 86400);
  job.server_learning_rate = spec["server_learning_rate"].get_number_or(1, kMinPositive, 10);
  job.divergence_factor = spec["divergence_factor"].get_number_or(1.03, 1, DBL_MAX);
  job.periods =
      parse_items(spec["periods"], [](const JsonView& name) { return parse_period(name.get_string()); });
  check_input(job.periods.size() <= kMaxPeriodCount, "spec.periods has more than ", kMaxPeriodCount,
              " items");
  job.eligibility_attributes = spec["eligibility"].list_keys();
}

void parse_layout(const JsonView& layout, JobDescriptor& job) {
  const std::string type = layout["dtype"].get_string();
  check_input(type == "bfloat16" || type == "float16", "layout.dtype must be bfloat16 or float16");
  job.block_type = type == "bfloat16" ? BlockType::kBfloat16 : BlockType::kFloat16;
  job.weight_rms = layout["weight_rms"].get_number(0, DBL_MAX);
  job.blocks = parse_items(layout["blocks"], parse_block);
  check_input(!job.blocks.empty() && job.blocks.size() <= kMaxBlockCount, "layout.blocks must have 1 to ",
              kMaxBlockCount, " items");
  job.assets = parse_items(layout["assets"], parse_asset);
  if (!layout["base"].is_null()) job.base = parse_base(layout["base"], job.blocks.size());
}

}  // namespace

JobDescriptor parse_descriptor(std::string_view text) {
  const JsonView root = JsonView::parse_text(text, "descriptor");
  JobDescriptor job;
  job.digest = compute_digest(view_bytes(text));
  job.format_version = root["format_version"].get_integer_or(1);
  job.job_id = root["job_id"].get_identifier();
  parse_spec(root["spec"], job);
  parse_layout(root["layout"], job);
  job.schedule = parse_items(root["schedule"], [&](const JsonView& block) {
    return int(block.get_integer(0, job.blocks.size() - 1));
  });
  check_input(job.schedule.size() == size_t(job.rounds), "the schedule has ", job.schedule.size(),
              " items for ", job.rounds, " rounds");
  job.learning_rate = root["learning_rate"].get_number(0, 10);
  job.min_updates = root["min_updates"].get_integer(1, INT32_MAX);
  if (!root["masking"].is_null()) job.masking = parse_masking(root["masking"]);
  if (const JsonView comparison = root["comparison"]; !comparison.is_null()) {
    check_input(job.rounds == 1, "an evaluation job has ", job.rounds, " rounds, expected 1");
    job.comparison = {parse_checksums(comparison["baseline_blocks"], job.blocks.size()),
                      int(comparison["stripe_count"].get_integer(1, kStripeCount))};
  }
  return job;
}

}  // namespace fedlap::sdk
