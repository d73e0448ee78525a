#pragma once

// What both ends of a channel need.

#include <memory>
#include <string>

#include "file_service/protocol.h"
#include "io/unique_fd.h"

namespace cleat::file_service {

// VOLUME.sock in the directory that CLEAT_SOCKET_DIRECTORY names, or in /run/cleat.
std::string GetDefaultSocketPath(std::string_view volume_name);

RandomId GenerateRandomId();
// As strerror(3), with the causes that are particular to the file library.
std::string DescribeErrno(Errno error);

// Returns null, and sets `errno`, on failure.
std::shared_ptr<ChannelMemory> MapChannelMemory(int memory_fd);

// Does not block. `memory_fd` is negative if the reply has an error.
void SendAttachReply(int socket_fd, AttachReply reply, int memory_fd);
// Returns the error of the call, or that of the reply.
Errno ReceiveAttachReply(int socket_fd, AttachReply& reply, UniqueFd& memory_fd);

// Does not block. A failure ends the channel, because the peer would wait forever.
void SendNotification(int socket_fd);

}  // namespace cleat::file_service
