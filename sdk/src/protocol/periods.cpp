#include "protocol/periods.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"

namespace fedlap::sdk {

// `month` may be 13, for the end of December.
int convert_date_to_day(int year, int month, int day_of_month) {
  // A year that starts in March has its leap day last.
  const int years = year - (month <= 2), months = (month + 9) % 12;
  return 365 * years + years / 4 - years / 100 + years / 400 + (153 * months + 2) / 5 + day_of_month - 306;
}

int convert_unix_time_to_day(double unix_seconds) {
  const double day = convert_date_to_day(1970, 1, 1) + std::floor(unix_seconds / 86400);
  check_input(day >= 1 && day <= convert_date_to_day(9999, 12, 31), "a time is outside the years 1 to 9999");
  return day;
}

Period parse_period(const std::string& name) {
  if (name == "undated") return {name, "", kUndatedDay, kUndatedDay + 1};
  std::string form = name;
  std::replace_if(
      form.begin(), form.end(), [](char character) { return character > '0' && character <= '9'; }, '0');
  const auto read_number = [&](size_t offset, size_t size, int max) {
    const int number = std::stoi(name.substr(offset, size));
    check_input(number >= 1 && number <= max, "the period ", name, " does not exist");
    return number;
  };
  const auto create_months = [&](const char* length, int month_count, int number) {
    const int year = read_number(0, 4, 9999);
    return Period{name, length, convert_date_to_day(year, (number - 1) * month_count + 1, 1),
                  convert_date_to_day(year, number * month_count + 1, 1)};
  };
  if (form == "0000") return create_months("year", 12, 1);
  if (form == "0000-Q0") return create_months("quarter", 3, read_number(6, 1, 4));
  if (form == "0000-00") return create_months("month", 1, read_number(5, 2, 12));
  if (form == "0000-00-00") {
    const Period month = create_months("month", 1, read_number(5, 2, 12));
    const int day = month.first_day + read_number(8, 2, month.stop_day - month.first_day) - 1;
    return {name, "day", day, day + 1};
  }
  check_input(form == "0000-W00", "a period must be \"undated\", or like 2027-03-31, 2027-W13, 2027-03, ",
              "2027-Q1 or 2027");
  // ISO 8601: week 1 has January 4. Day 1 is a Monday.
  const auto find_first_monday = [](int day) { return day + 3 - (day + 2) % 7; };
  const Period year = create_months("year", 12, 1);
  const int monday = find_first_monday(year.first_day);
  const int day = monday + 7 * (read_number(6, 2, (find_first_monday(year.stop_day) - monday) / 7) - 1);
  return {name, "week", day, day + 7};
}

}  // namespace fedlap::sdk
