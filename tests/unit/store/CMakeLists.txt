set(test_shard_count 4)
cleat_add_test(store_test cleat_store cleat_test_support)
