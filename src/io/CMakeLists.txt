cleat_add_library(cleat_io cleat_scheduling PkgConfig::uring OpenSSL::SSL ${ipsec_mb_library})
