//! A client for Tidewater, and for any other server of etcd's v3 API.

pub mod transport;
