set(test_shard_count 4)
cleat_add_test(store_test cleat_store cleat_test_support)
target_compile_definitions(
  store_test PRIVATE CLEAT_STORE_FIXTURE="${CMAKE_CURRENT_SOURCE_DIR}/fixtures/store-0.2.0.txt")
