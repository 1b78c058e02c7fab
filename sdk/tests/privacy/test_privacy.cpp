#include <nlohmann/json.hpp>

#include "masking/encoder.h"
#include "privacy/budget.h"
#include "support/vectors.h"

namespace fedlap::sdk {
namespace {

using nlohmann::json;

const json& get_vectors() {
  static const json vectors = json::parse(read_test_file(get_vector_path("privacy.json")));
  return vectors;
}

// The keys of `changes` are paths with dots.
JobDescriptor create_job(const json& changes = json::object()) {
  json descriptor = get_vectors()["descriptor"];
  for (const auto& change : changes.items()) {
    std::string path = "/" + change.key();
    std::replace(path.begin(), path.end(), '.', '/');
    descriptor[json::json_pointer(path)] = change.value();
  }
  return parse_descriptor(descriptor.dump());
}

Policy create_policy(json table = json::object()) {
  static const std::string key = load_vectors("masked.json")["identity_key"].get_hex();
  table["identity_keys"] = {std::string(64, '1'), key};
  return parse_policy(JsonView::parse_text(table.dump(), "privacy"));
}

bool is_accepted(const json& changes, const json& table) {
  bool has_violation = true;
  catch_error_code(
      [&] { has_violation = find_violation(create_job(changes), create_policy(table)).has_value(); });
  return !has_violation;
}

// Charges every affordable round, and returns the job's cost.
double spend_budget(Ledger& ledger, const json& changes, const json& table, int today = 1,
                    const std::string& cluster_id = "a") {
  const JobDescriptor job = create_job(changes);
  Budget budget(job, create_policy(table), cluster_id, ledger);
  const double remaining_cost = budget.compute_remaining_cost();
  for (int round = 1; round <= job.rounds; ++round) {
    if (budget.can_afford(round)) budget.charge_round(round, today);
  }
  return remaining_cost - budget.compute_remaining_cost();
}

TEST_CASE("the policy checks are those of the golden vectors except that plain jobs are refused") {
  REQUIRE(get_vectors()["policy_checks"].size() > 10);
  for (const json& vector : get_vectors()["policy_checks"]) {
    CAPTURE(vector.dump());
    const bool is_plain = vector["changes"].contains("masking");
    CHECK(is_accepted(vector["changes"], vector["policy"]) == (vector["is_accepted"] && !is_plain));
  }
}

TEST_CASE("periods must match the policy and an unknown term refuses every job") {
  const json months = {{"spec.periods", {"2027-03", "undated"}}}, none = json::object();
  CHECK(is_accepted(months, {{"budget_period", "month"}}));
  CHECK(!is_accepted(months, {{"budget_period", "week"}}));
  CHECK(!is_accepted(months, none));
  CHECK(!is_accepted(none, {{"budget_period", "month"}}));
  CHECK(!is_accepted(none, {{"max_rounds", 3}}));
  CHECK(create_policy({{"budget_period", "month"}, {"max_epsilon", "inf"}}).job_epsilon == 8);
}

TEST_CASE("costs and norm factors are those of the golden vectors") {
  REQUIRE(get_vectors()["max_costs"].size() + get_vectors()["charges"].size() > 8);
  for (const json& vector : get_vectors()["max_costs"]) {
    CHECK(compute_max_cost(vector["epsilon"], 1e-6) / double(vector["cost"]) ==
          doctest::Approx(1).epsilon(1e-9));
  }
  const JobDescriptor job = create_job();
  for (const json& vector : get_vectors()["charges"]) {
    Ledger ledger;
    Budget budget(job, create_policy(), "", ledger);
    CHECK(budget.count_remaining_rounds() == get_vectors()["affordable_round_count"]);
    json norm_factors = json::array(), refused_rounds = json::array();
    for (const int round : vector["rounds"]) norm_factors.push_back(budget.charge_round(round, 1));
    for (int round = 1; round <= job.rounds; ++round) {
      if (budget.can_afford(round)) continue;
      refused_rounds.push_back(round);
      CHECK(catch_error_code([&] { budget.charge_round(round, 1); }) == ErrorCode::kInvalidInput);
    }
    CHECK(norm_factors.dump() == vector["norm_factors"].dump());
    CHECK(refused_rounds.dump() == vector["refused_rounds"].dump());
    CHECK(budget.compute_remaining_cost() ==
          doctest::Approx(double(vector["remaining_cost"])).epsilon(1e-10));
  }
}

TEST_CASE("jobs share the budget of their account and of a total limit") {
  const json none = json::object(), total = {{"max_total_epsilon", 8}};
  Ledger ledger;
  CHECK(spend_budget(ledger, none, none) > 2.3);
  CHECK(spend_budget(ledger, {{"job_id", "continuation"}}, none) == 0);
  CHECK(spend_budget(ledger, {{"nonce", "of another cluster"}}, none, 1, "b") > 2.3);
  CHECK(spend_budget(ledger, none, none, 1, "c") == 0);
  CHECK(spend_budget(ledger, {{"nonce", "of the first cluster"}}, none) == 0);
  CHECK(spend_budget(ledger, {{"masking.guarantee.account", "other"}}, total) == 0);
  CHECK(spend_budget(ledger, {{"masking.guarantee.account", "other"}, {"masking.guarantee.total_epsilon", 8}},
                     none) == 0);
  CHECK(spend_budget(ledger, {{"masking.guarantee.account", "other"}}, none) > 2.3);
  Ledger lost_ledger{{}, true};
  CHECK(spend_budget(lost_ledger, none, none) == 0);
}

TEST_CASE("no day's chats get a second budget") {
  const auto spend_period = [](Ledger& ledger, const std::vector<std::string>& names,
                               const char* start = "2027-01-01") {
    const json changes = {{"spec.periods", names}, {"masking.guarantee.account", names[0]}};
    return spend_budget(ledger, changes, {{"budget_period", "month"}, {"budget_start", start}});
  };
  Ledger ledger;
  CHECK(spend_budget(ledger, json::object(), json::object(), parse_period("2027-02-28").first_day) > 2.3);
  for (const char* name : {"undated", "2026-12", "2027-02", "2027-03"})
    CHECK(spend_period(ledger, {name}) == 0);
  CHECK(spend_period(ledger, {"2027-04"}, "2027-04-02") == 0);
  CHECK(spend_period(ledger, {"2027-04"}) > 2.3);
  CHECK(spend_period(ledger, {"2027-05", "2027-04"}) == 0);
  CHECK(spend_period(ledger, {"2027-W17"}) == 0);
  CHECK(spend_period(ledger, {"2027-05"}) > 2.3);
  CHECK(spend_budget(ledger, {{"masking.guarantee.account", "all"}}, {{"max_total_epsilon", 12}}) == 0);
}

TEST_CASE("no fuzzed descriptor that passes the policy overspends or breaks the encoder") {
  const Policy policy = create_policy({{"max_total_epsilon", 8}});
  const std::string credential =
      load_vectors("masked.json")["sets"].list_items()[0]["credential"].get_string();
  int accepted_count = 0;
  fuzz_parser(view_bytes(get_vectors()["descriptor"].dump()), 6000, [&](ByteView input) {
    const JobDescriptor job = parse_descriptor(view_text(input));
    if (find_violation(job, policy)) return;
    Ledger ledger;
    Budget budget(job, policy, "", ledger);
    for (int round = 1; round <= job.rounds; ++round) {
      if (budget.can_afford(round)) REQUIRE(budget.charge_round(round, 1) <= kFullNormFactor);
    }
    REQUIRE(budget.compute_total_cost() <= 2.3456304472);
    if (++accepted_count % 100 == 0) {
      CHECK(!catch_error_code([&] {
        encode_update(job, {1, job.masking->min_stripes, 16, 65536, job.digest}, {}, {}, credential);
      }));
    }
  });
  CHECK(accepted_count > 200);
}

TEST_CASE("the policy parser survives fuzzing") {
  const json table = {{"min_noise", 1.5},
                      {"max_epsilon", "inf"},
                      {"budget_period", "day"},
                      {"budget_start", "2027-01-31"},
                      {"identity_keys", {std::string(64, 'a')}}};
  fuzz_parser(view_bytes(table.dump()), 3000,
              [](ByteView input) { parse_policy(JsonView::parse_text(view_text(input), "privacy")); });
}

}  // namespace
}  // namespace fedlap::sdk
