# The libraries of fedlap_core.
find_package(Threads REQUIRED)
find_package(nlohmann_json 3.11 REQUIRED)
target_link_libraries(fedlap_core PUBLIC Threads::Threads nlohmann_json::nlohmann_json)
