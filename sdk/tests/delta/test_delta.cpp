#include <sys/resource.h>

#include <csignal>
#include <ctime>
#include <filesystem>

#include "fedlap_delta.h"
#include "support/support.h"

namespace fedlap::sdk {
namespace {

struct DeltaCall {
  int32_t apply_delta() {
    return fedlap_apply_delta(base_path.c_str(), delta_path.c_str(), output_path.c_str(), authorities.c_str(),
                              received_unix_seconds, &origin);
  }

  void check_refusal(int32_t status, const std::string& cause) {
    CHECK(apply_delta() == status);
    const std::string message = fedlap_get_client_error();
    CHECK_MESSAGE(message.find(cause) != std::string::npos, message);
    CHECK(std::filesystem::is_empty(directory.path));
  }

  const TemporaryDirectory directory, input_directory;
  const Bytes model = read_test_file(get_fixture_path("delta/model.gguf"));
  std::string base_path = get_fixture_path("delta/base.gguf"),
              delta_path = get_fixture_path("delta/valid.delta");
  std::string output_path = directory.path + "/model.gguf";
  std::string authorities{view_text(read_test_file(get_fixture_path("delta/authorities.pem")))};
  int64_t received_unix_seconds = std::time(nullptr);
  fedlap_delta_origin origin{};
};

}  // namespace

TEST_CASE_FIXTURE(DeltaCall, "a delta gives the file of fedlap apply and replaces only a partial one") {
  write_test_file(output_path + ".fedlap-partial", Bytes(10));
  REQUIRE(apply_delta() == FEDLAP_CLIENT_OK);
  CHECK(read_test_file(output_path) == model);
  CHECK((std::string(origin.job_id) == "job" && origin.version == 2 && origin.round_count == 30));
  CHECK(!std::filesystem::exists(output_path + ".fedlap-partial"));
  write_test_file(output_path, Bytes(10));
  CHECK(apply_delta() == FEDLAP_CLIENT_INVALID_INPUT);
  CHECK(read_test_file(output_path) == Bytes(10));
}

TEST_CASE_FIXTURE(DeltaCall, "a delta that no trusted coordinator has checked is refused") {
  for (const auto& [name, cause] :
       std::vector<std::pair<std::string, std::string>>{{"unsigned", "unsigned"},
                                                        {"foreign", "trusted authority"},
                                                        {"forged", "is invalid"},
                                                        {"machine", "may not sign"},
                                                        {"not_rebuilt", "did not rebuild"},
                                                        {"other_content", "other content"},
                                                        {"other_version", "other content"},
                                                        {"truncated", "decompressed"},
                                                        {"backdated", "dated outside"},
                                                        {"postdated", "dated outside"}}) {
    delta_path = get_fixture_path("delta/" + name + ".delta");
    check_refusal(FEDLAP_CLIENT_INTEGRITY_ERROR, cause);
  }
}

TEST_CASE_FIXTURE(DeltaCall, "wrong arguments of fedlap_apply_delta leave no file") {
  SUBCASE("an expired certificate") {
    received_unix_seconds += 1'000'000'000;
    check_refusal(FEDLAP_CLIENT_INTEGRITY_ERROR, "had expired");
  }
  SUBCASE("another base") {
    base_path = get_fixture_path("delta/model.gguf");
    check_refusal(FEDLAP_CLIENT_INTEGRITY_ERROR, "base_path is not the file");
  }
  SUBCASE("a missing base") {
    base_path += ".missing";
    check_refusal(FEDLAP_CLIENT_STORAGE_ERROR, "cannot open");
  }
  SUBCASE("a model in place of the delta") {
    delta_path = base_path;
    check_refusal(FEDLAP_CLIENT_INVALID_INPUT, "is not a delta");
  }
  SUBCASE("no authority") {
    authorities = "";
    check_refusal(FEDLAP_CLIENT_INVALID_INPUT, "no certificate");
  }
  SUBCASE("a write that fails") {
    rlimit original;
    REQUIRE(getrlimit(RLIMIT_FSIZE, &original) == 0);
    const rlimit limit{model.size() / 2, original.rlim_max};
    std::signal(SIGXFSZ, SIG_IGN);
    REQUIRE(setrlimit(RLIMIT_FSIZE, &limit) == 0);
    const int32_t status = apply_delta();
    REQUIRE(setrlimit(RLIMIT_FSIZE, &original) == 0);
    CHECK((status == FEDLAP_CLIENT_STORAGE_ERROR && std::filesystem::is_empty(directory.path)));
  }
}

TEST_CASE_FIXTURE(DeltaCall, "a mutated delta gives the signed model or an error") {
  const Bytes delta = read_test_file(delta_path);
  delta_path = input_directory.path + "/mutated.delta";
  fuzz_parser(delta, 1000, [&](ByteView bytes) {
    write_test_file(delta_path, bytes);
    check_input(apply_delta() == FEDLAP_CLIENT_OK, "the delta was refused");
    REQUIRE(read_test_file(output_path) == model);
    std::filesystem::remove(output_path);
  });
  CHECK(std::filesystem::is_empty(directory.path));
}

}  // namespace fedlap::sdk
