# Builds the library in LIBRARY, its example, and the programs that test them.
cmake_minimum_required(VERSION 3.18)
project(stagecast_tests LANGUAGES C)

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
if(SANITIZE)
  add_compile_options(-O2 -fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined -no-pie) # Newer kernels may load a PIE where clang 14 keeps its heap.
endif()
add_subdirectory("${LIBRARY}" library)
if(SANITIZE)
  # The address sanitizer cannot see into the core's own heap, so TeaVM's checks of that heap take its place there.
  # The core checks its own pointers, and the sanitizer's checks of them would take minutes to compile.
  target_compile_options(stagecast_core PRIVATE -fno-sanitize=address,null,alignment,pointer-overflow,object-size)
  target_compile_definitions(stagecast_core PRIVATE TEAVM_MEMORY_TRACE=1)

  add_executable(api_test api_test.c)
  target_link_libraries(api_test stagecast)
  target_include_directories(api_test PRIVATE "${LIBRARY}/src")
endif()
target_compile_options(stagecast PRIVATE -Werror)
target_compile_options(stagecast-room PRIVATE -Werror)

add_executable(replay replay.c "${LIBRARY}/src/crypto.c" "${LIBRARY}/src/platform_posix.c")
target_link_libraries(replay stagecast_core)
