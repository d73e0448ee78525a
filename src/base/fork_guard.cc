#include "base/fork_guard.h"

#include <pthread.h>

#include "base/check.h"

namespace cleat {
namespace {

// glibc prefers readers, so a waiting fork blocks no guard.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

pthread_mutex_t pending_fork_mutex = PTHREAD_MUTEX_INITIALIZER;

void PrepareFork() {
  pthread_mutex_lock(&pending_fork_mutex);
  pthread_rwlock_wrlock(&fork_lock);
}

void FinishForkInParent() {
  pthread_rwlock_unlock(&fork_lock);
  pthread_mutex_unlock(&pending_fork_mutex);
}

// The child's thread has a new ID, and so cannot unlock.
void FinishForkInChild() {
  pthread_rwlock_init(&fork_lock, nullptr);
  pthread_mutex_init(&pending_fork_mutex, nullptr);
}

const int kRegistrationError = pthread_atfork(PrepareFork, FinishForkInParent, FinishForkInChild);

}  // namespace

ForkGuard::ForkGuard() {
  CLEAT_CHECK(kRegistrationError == 0 && pthread_rwlock_rdlock(&fork_lock) == 0);
}

void ForkGuard::WaitForPendingFork() {
  pthread_mutex_lock(&pending_fork_mutex);
  pthread_mutex_unlock(&pending_fork_mutex);
}

ForkGuard::~ForkGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace cleat
