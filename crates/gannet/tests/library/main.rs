//! Tests of the device library through its public API.

mod batches;
mod bundle;
mod catch_up;
mod device;
mod documented_names;
mod home;
mod key_binding;
mod membership;
mod node;
mod order;
mod reference;
mod removal;
mod repair;
mod tree;
mod vectors;
