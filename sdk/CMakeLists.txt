# An app's build takes the target fedlap_core with add_subdirectory. See README.md.
cmake_minimum_required(VERSION 3.22)
project(fedlap_sdk LANGUAGES C CXX)

option(FEDLAP_SDK_TESTS "Build the test programs" OFF)
option(FEDLAP_SDK_JNI "Build fedlap_jni, which the Kotlin library loads" ${FEDLAP_SDK_TESTS})
option(FEDLAP_SDK_SANITISE "Use the address and undefined-behaviour sanitisers" OFF)
option(FEDLAP_SDK_WARNINGS_AS_ERRORS "Fail on a compiler warning" ${PROJECT_IS_TOP_LEVEL})

set(FEDLAP_ENGINE_TESTS ${FEDLAP_SDK_TESTS})
set(FEDLAP_ENGINE_SANITISE ${FEDLAP_SDK_SANITISE})
set(FEDLAP_ENGINE_WARNINGS_AS_ERRORS ${FEDLAP_SDK_WARNINGS_AS_ERRORS})
add_subdirectory(../engine engine)

set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_C_VISIBILITY_PRESET hidden)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_definitions(_FILE_OFFSET_BITS=64)
# The formats define their arithmetic operation by operation, so no compiler may fuse two operations.
add_compile_options(-Wall -Wextra -Wshadow -ffp-contract=off)
if(FEDLAP_SDK_WARNINGS_AS_ERRORS)
  add_compile_options(-Werror)
endif()
if(FEDLAP_SDK_SANITISE)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_compile_options(-O1 -g1 -fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
else()
  add_compile_options(-O2)
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*.cpp)
add_library(fedlap_core STATIC ${sources})
target_include_directories(fedlap_core PUBLIC include src)
target_link_libraries(fedlap_core PUBLIC fedlap_engine)
include(cmake/dependencies.cmake)

# The library that an app loads. Its interface is include/.
add_library(fedlap_client SHARED $<TARGET_OBJECTS:fedlap_core>)
target_link_libraries(fedlap_client PRIVATE fedlap_core)
target_include_directories(fedlap_client PUBLIC include)

# The same with the functions of the Kotlin library. Android's NDK has jni.h itself.
if(FEDLAP_SDK_JNI)
  add_library(fedlap_jni SHARED kotlin/jni/bridge.cpp)
  target_link_libraries(fedlap_jni PRIVATE fedlap_core)
  if(NOT ANDROID)
    find_path(JNI_INCLUDE_DIRECTORY jni.h PATHS /usr/lib/jvm/default-java/include REQUIRED)
    target_include_directories(fedlap_jni SYSTEM PRIVATE ${JNI_INCLUDE_DIRECTORY} ${JNI_INCLUDE_DIRECTORY}/linux)
  endif()
endif()

if(FEDLAP_SDK_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
