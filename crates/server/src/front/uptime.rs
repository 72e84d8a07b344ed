//! The clock by which acknowledgements age, which goes on while the machine is suspended.

pub(super) use tidewater_host::uptime;
