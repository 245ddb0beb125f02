cmake_minimum_required(VERSION 3.18)
project(stagecast LANGUAGES C)

option(BUILD_SHARED_LIBS "Build a shared library, not a static one" ON)
if(NOT CMAKE_BUILD_TYPE AND CMAKE_SOURCE_DIR STREQUAL PROJECT_SOURCE_DIR)
  set(CMAKE_BUILD_TYPE Release)
endif()
if(NOT EXISTS "${PROJECT_SOURCE_DIR}/translated/enums.h")
  message(FATAL_ERROR "The translated core is missing. Build the folder c/ of a release, or the one that tools/clib/run makes.")
endif()

set(CMAKE_C_STANDARD 11)
set(CMAKE_C_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
find_library(OPUS opus REQUIRED)
find_path(OPUS_HEADERS opus.h PATH_SUFFIXES opus REQUIRED)

# Java's integers wrap, its floating point fuses nothing, and TeaVM reads one object through several types.
# With less than -O2 every check of an index is a call, and with more the library only grows.
file(GLOB parts translated/parts/*.c)
add_library(stagecast_core OBJECT ${parts})
target_compile_options(stagecast_core PRIVATE -O2 -fwrapv -ffp-contract=off -fno-strict-aliasing
  -ffunction-sections -fdata-sections -w -Wno-incompatible-pointer-types -Wno-int-conversion)
target_include_directories(stagecast_core PUBLIC include src)
target_link_libraries(stagecast_core PUBLIC OpenSSL::SSL Threads::Threads m)
if(APPLE)
  target_link_libraries(stagecast_core PUBLIC "-framework CoreFoundation" "-framework Security" -Wl,-dead_strip)
else()
  find_library(UTF8PROC utf8proc REQUIRED)
  find_path(UTF8PROC_HEADERS utf8proc.h REQUIRED)
  target_include_directories(stagecast_core PUBLIC "${UTF8PROC_HEADERS}")
  # A look-up of a name may outlive its client, so the library is never unloaded.
  target_link_libraries(stagecast_core PUBLIC "${UTF8PROC}" -Wl,--gc-sections,-z,nodelete)
endif()

file(GLOB sources src/*.c)
add_library(stagecast ${sources})
target_compile_options(stagecast PRIVATE -Wall -Wextra)
target_include_directories(stagecast PUBLIC include PRIVATE "${OPUS_HEADERS}")
target_link_libraries(stagecast PRIVATE stagecast_core "${OPUS}")
set_target_properties(stagecast PROPERTIES SOVERSION 0 PUBLIC_HEADER include/stagecast.h)

include(GNUInstallDirs)
install(TARGETS stagecast)

add_executable(stagecast-room example/room.c)
target_compile_options(stagecast-room PRIVATE -Wall -Wextra)
target_link_libraries(stagecast-room PRIVATE stagecast)
