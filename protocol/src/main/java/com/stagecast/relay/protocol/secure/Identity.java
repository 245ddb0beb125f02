package com.stagecast.relay.protocol.secure;

/** A node's key and certificate, and the cluster key that it checks other nodes against. */
public record Identity(SigningKey key, Certificate certificate, Trust trust) {}
