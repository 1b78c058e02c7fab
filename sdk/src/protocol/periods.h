// The UTC days that a budget period covers. Nothing here reads a clock.
#pragma once

#include <cstdint>
#include <string>

namespace fedlap::sdk {

// Day 1 is 0001-01-01. Chats without a date have kUndatedDay.
constexpr int kUndatedDay = 0;

int convert_date_to_day(int year, int month, int day_of_month);
int convert_unix_time_to_day(double unix_seconds);

struct Period {
  std::string name;
  std::string length;  // "day", "week", "month", "quarter" or "year". It is empty for "undated".
  int first_day, stop_day;
};

// `name` is "undated", or has the form of 2027-03-31, 2027-W13, 2027-03, 2027-Q1 or 2027.
Period parse_period(const std::string& name);

}  // namespace fedlap::sdk
