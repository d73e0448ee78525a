#pragma once

namespace cleat {

class DamageTracker;
class ReplicaMetadataWriter;
class RecordIndex;
class ReplicaImage;
class ReplicaOwner;
struct ReplicaContext;

// The objects on which the components of one replica are built. Each keeps those that it needs.
struct ReplicaParts {
  ReplicaContext& context;
  ReplicaOwner& owner;
  ReplicaMetadataWriter& metadata;
  RecordIndex& records;
  DamageTracker& damage;
  ReplicaImage& image;
};

}  // namespace cleat
