// For LD_PRELOAD: intel-ipsec-mb reports what it does on a CPU without AES-NI.

#include <intel-ipsec-mb.h>

void init_mb_mgr_auto(IMB_MGR* /*state*/, IMB_ARCH* arch) { *arch = IMB_ARCH_NONE; }
