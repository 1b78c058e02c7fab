#include <unistd.h>

#include "codec/stripes.h"
#include "training/job.h"

namespace fedlap::sdk {
namespace {

std::vector<Example> list_examples(const TestJob& job) {
  std::vector<Example> examples;
  for (const JsonView& item : list_cases(job.expected["examples"]))
    examples.push_back({list_integers<int32_t>(item["ids"]), list_integers<int32_t>(item["targets"])});
  return examples;
}

}  // namespace

TEST_CASE("the base file gives the checksums of version 0 in ranges of any size") {
  for (const std::string name : kJobNames) {
    TestJob job(name);
    for (size_t block = 0; block < job.descriptor.blocks.size(); ++block) {
      const BlockLayout& layout = job.descriptor.blocks[block];
      for (const size_t range_size : {layout.parameter_count, size_t(1001)}) {
        std::vector<uint16_t> values(layout.parameter_count);
        for (size_t first = 0; first < values.size(); first += range_size)
          job.file->read_values(layout, first, {&values[first], std::min(range_size, values.size() - first)});
        CHECK_MESSAGE(compute_digest(view_bytes(values)) ==
                          job.expected["base_checksums"].list_items()[block].get_string(),
                      name);
      }
      uint16_t values[2];
      CHECK(catch_error_code([&] { job.file->read_values(layout, layout.parameter_count - 1, values); }) ==
            ErrorCode::kInvalidInput);
    }
  }
}

TEST_CASE("a block has its checksum as stripes in memory and as a whole file") {
  for (const std::string name : kJobNames) {
    CAPTURE(name);
    TestJob job(name);
    const auto trainer = job.load_trainer();
    Model& model = trainer->get_model();
    CHECK(model.compute_checksum(0) == job.expected["base_checksums"].list_items()[0].get_string());
    CHECK(model.compute_checksum(kBlock) == job.expected["checksum"].get_string());
    const auto file = std::make_shared<MappedFile>(job.directory + "block.bin");
    model.set_block(
        kBlock,
        {kStripeCount, {nullptr, file->get_descriptor(), 0, int64_t(file->get_bytes().size())}, file});
    CHECK(model.compute_checksum(kBlock) == job.expected["checksum"].get_string());
    CHECK(catch_error_code([&] {
            model.set_block(kBlock, store_values(kOverlayStripeCount + 1, job.read_file("overlay.bin")));
          }) == ErrorCode::kInvalidInput);
  }
}

// The Python client of the fixtures holds the rounded block, and each instruction set rounds differently.
TEST_CASE("losses and gradients are those of the Python client") {
  for (const std::string name : kJobNames) {
    CAPTURE(name);
    TestJob job(name);
    const auto trainer = job.load_trainer();
    const std::vector<float> values = trainer->get_model().read_trained_values(kBlock);
    std::vector<float> gradient(values.size());
    const auto losses =
        trainer->get_model().accumulate_gradient(list_examples(job), kBlock, values, gradient);
    for (size_t index = 0; index < losses.size(); ++index)
      CHECK(std::abs(losses[index] / job.expected["examples"].list_items()[index]["loss"].get_number(0, 1e9) -
                     1) < 0.005);
    CHECK(compute_relative_error(gradient, job.read_floats("gradient.bin")) < 0.06);
  }
}

TEST_CASE("the update rules give the working copy and the update of the Python client") {
  for (const std::string name : kJobNames) {
    CAPTURE(name);
    TestJob job(name);
    const auto trainer = job.load_trainer();
    const auto rule = create_update_rule(job.descriptor, trainer->get_model(), kBlock);
    std::vector<float> movement = rule->get_working_copy(), gradient = job.read_floats("gradient.bin");
    for (const JsonView& step_factor : list_cases(job.expected["step_factors"])) {
      std::vector<float> copy = gradient;
      rule->apply_gradient(copy, step_factor.get_number(0, 10));
      std::rotate(gradient.begin(), gradient.begin() + 1, gradient.end());
    }
    for (size_t index = 0; index < movement.size(); ++index)
      movement[index] = rule->get_working_copy()[index] - movement[index];
    CHECK((compute_norm(movement) == 0) == (name == "static_root"));
    CHECK(compute_relative_error(movement, job.read_floats("movement.bin")) < 1e-4);
    CHECK(compute_relative_error(rule->compute_update(), job.read_floats("update.bin")) < 1e-4);
  }
}

TEST_CASE("a base file that changes or is truncated gives an integrity error") {
  TestJob job("static_root");
  const TemporaryDirectory directory;
  const std::string path = directory.path + "/base.gguf";
  Bytes bytes = job.read_file("base.gguf");
  write_test_file(path, bytes);
  job.file = std::make_shared<ModelFile>(path);
  const auto trainer = job.load_trainer();
  const Model& model = trainer->get_model();
  bytes[job.file->get_tensors().at("model.layers.0.mlp.up_proj.weight").offset + 5] ^= 1;
  write_test_file(path, bytes);
  CHECK(model.compute_checksum(kBlock) == job.expected["checksum"].get_string());
  CHECK(catch_error_code([&] { model.compute_checksum(0); }) == ErrorCode::kIntegrity);
  CHECK(catch_error_code([&] { model.compute_losses(list_examples(job)); }) == ErrorCode::kIntegrity);
  REQUIRE(truncate(path.c_str(), 0) == 0);
  uint16_t value;
  CHECK(catch_error_code([&] { model.compute_checksum(kBlock); }) == ErrorCode::kIntegrity);
  CHECK(catch_error_code([&] { job.file->load_tokenizer(); }) == ErrorCode::kIntegrity);
  CHECK(catch_error_code([&] { job.file->read_values(job.descriptor.blocks[0], 0, {&value, 1}); }) ==
        ErrorCode::kIntegrity);
  CHECK(catch_error_code([&] { trainer->get_model().set_block(kBlock, {}); }) == ErrorCode::kIntegrity);
  CHECK(catch_error_code([&] { model.read_trained_values(kBlock); }) == ErrorCode::kIntegrity);
}

TEST_CASE("a job whose blocks are not the layers of the file is refused") {
  TestJob job("static_root");
  const auto check_refusal = [&](const std::function<void(JobDescriptor&)>& change_job, ErrorCode expected) {
    JobDescriptor descriptor = job.descriptor;
    change_job(descriptor);
    CHECK(catch_error_code([&] { Model(job.file, descriptor, job.control); }) == expected);
  };
  check_refusal([](auto& item) { std::swap(item.blocks[0], item.blocks[1]); }, ErrorCode::kUnsupported);
  check_refusal([](auto& item) { item.blocks[0].tensors.push_back(item.blocks[0].tensors[0]); },
                ErrorCode::kUnsupported);
  check_refusal([](auto& item) { item.block_type = BlockType::kFloat16; }, ErrorCode::kUnsupported);
  check_refusal([](auto& item) { item.masking.reset(); }, ErrorCode::kUnsupported);
  check_refusal([](auto& item) { item.blocks[0].tensors[0].name = "other"; }, ErrorCode::kInvalidInput);
  check_refusal([](auto& item) { item.blocks[0].tensors[0].value_count += 64; }, ErrorCode::kInvalidInput);
}

TEST_CASE("a mutated header gives a loss or an error") {
  for (const std::string name : {"static_root", "adam"}) {
    TestJob job(name);
    const TemporaryDirectory directory;
    const Bytes original = job.read_file("base.gguf");
    const size_t header_bytes = GgufHeader(original, original.size()).get_size_bytes();
    fuzz_parser({original.data(), header_bytes}, 20000,
                [&](ByteView header) { GgufHeader(header, original.size()); });
    // These keys precede the vocabulary, and the tensors' entries follow it.
    for (const size_t offset : {size_t(0), header_bytes - 1200}) {
      fuzz_parser({&original[offset], 1200}, 150, [&](ByteView part) {
        Bytes bytes = original;
        std::copy(part.begin(), part.end(), &bytes[offset]);
        write_test_file(directory.path + "/base.gguf", bytes);
        job.file = std::make_shared<ModelFile>(directory.path + "/base.gguf");
        std::vector<uint16_t> values(job.descriptor.blocks[0].parameter_count);
        job.file->read_values(job.descriptor.blocks[0], 0, values);
        const Example example{{1, 2}, {1}};
        job.load_trainer()->compute_mean_loss({&example, 1});
      });
    }
  }
}

}  // namespace fedlap::sdk
