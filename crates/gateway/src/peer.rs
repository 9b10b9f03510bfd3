//! Asks Linux which user owns the client's socket of a loopback connection.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;

use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const NLMSG_ERROR: u16 = 2;
const IPPROTO_TCP: u8 = 6;
/// The sizes of `nlmsghdr` and `inet_diag_req_v2`; see sock_diag(7).
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
/// The offsets of `id.idiag_dport`, `idiag_uid` and `idiag_inode` in `inet_diag_msg`.
const PORT_OFFSET: usize = 6;
const USER_OFFSET: usize = 64;
const INODE_OFFSET: usize = 68;

/// The client of one TCP connection.
pub struct Peer {
    client: SocketAddr,
    server: SocketAddr,
    user_id: OnceLock<u32>,
}

impl Peer {
    pub fn new(client: SocketAddr, server: SocketAddr) -> Self {
        Self {
            client: canonicalize_address(client),
            server: canonicalize_address(server),
            user_id: OnceLock::new(),
        }
    }

    /// Returns `None` if no process of this machine holds the client's socket. The kernel can report
    /// a closed socket as one of root, so only a socket with an inode counts.
    pub fn get_user_id(&self) -> Option<u32> {
        if let Some(user_id) = self.user_id.get() {
            return Some(*user_id);
        }
        // The tables take time in proportion to the machine's sockets, but some sandboxes have only them.
        let result = match self.query_kernel() {
            Ok(Some(user_id)) => Ok(Some(user_id)),
            _ => self.search_socket_tables(),
        };
        let report_error = |error: &_| {
            tracing::warn!("cannot find a client's user, so tokens_file is required: {error}")
        };
        let user_id = result.inspect_err(report_error).ok()??;
        Some(*self.user_id.get_or_init(|| user_id))
    }

    fn query_kernel(&self) -> io::Result<Option<u32>> {
        let family = if self.client.is_ipv4() {
            AddressFamily::INET
        } else {
            AddressFamily::INET6
        };
        let request = [
            &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &NLM_F_REQUEST.to_ne_bytes(),
            &[0; 8], // The sequence number and the sender.
            &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
            &[0xff; 4], // Any state.
            &self.client.port().to_be_bytes(),
            &self.server.port().to_be_bytes(),
            &encode_address(self.client.ip()),
            &encode_address(self.server.ip()),
            &[0; 4],    // Any interface.
            &[0xff; 8], // No cookie.
        ];
        let socket = rustix::net::socket_with(
            AddressFamily::NETLINK,
            SocketType::DGRAM,
            SocketFlags::CLOEXEC,
            Some(netlink::SOCK_DIAG),
        )?;
        rustix::net::send(&socket, &request.concat(), SendFlags::empty())?;
        // The kernel has queued its response when `send` returns.
        let mut response = [0; 1024];
        rustix::net::recv(&socket, &mut response[..], RecvFlags::DONTWAIT)?;
        let (header, message) = response.split_at(HEADER_BYTES);
        let read_u32 = |offset: usize| {
            u32::from_ne_bytes(std::array::from_fn(|index| message[offset + index]))
        };
        if header[4..6] == NLMSG_ERROR.to_ne_bytes() {
            return Err(Errno::from_raw_os_error((read_u32(0) as i32).wrapping_neg()).into());
        }
        // Without such a connection, the kernel describes any listener on the client's port.
        let is_connected = message[PORT_OFFSET..][..2] == self.server.port().to_be_bytes();
        Ok((is_connected && read_u32(INODE_OFFSET) != 0).then(|| read_u32(USER_OFFSET)))
    }

    /// Reads the tables of proc_net(5). An IPv6 socket can be the client of an IPv4 connection.
    fn search_socket_tables(&self) -> io::Result<Option<u32>> {
        let tables = std::fs::read_to_string("/proc/net/tcp")?
            + &std::fs::read_to_string("/proc/net/tcp6").unwrap_or_default();
        Ok(tables.lines().find_map(|line| {
            let [_, local, remote, _, _, _, _, user_id, _, inode, ..] =
                Vec::from_iter(line.split_whitespace())[..]
            else {
                return None;
            };
            let is_client = parse_table_address(local)? == self.client
                && parse_table_address(remote)? == self.server;
            user_id.parse().ok().filter(|_| is_client && inode != "0")
        }))
    }
}

fn canonicalize_address(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

fn encode_address(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(address) => address.octets(),
    }
}

/// Parses `ADDRESS:PORT` in hexadecimal, where the address consists of 32-bit words in the machine's byte order.
fn parse_table_address(text: &str) -> Option<SocketAddr> {
    let (address, port) = text.split_once(':')?;
    let bytes = hex::decode(address).ok()?;
    let words = bytes.as_chunks::<4>().0.iter();
    let octets = Vec::from_iter(words.flat_map(|word| u32::from_be_bytes(*word).to_ne_bytes()));
    let address = match <[u8; 4]>::try_from(&octets[..]) {
        Ok(octets) => IpAddr::from(octets),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(octets).ok()?),
    };
    Some(canonicalize_address(SocketAddr::new(
        address,
        u16::from_str_radix(port, 16).ok()?,
    )))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn client_has_a_user_only_while_its_socket_is_open() {
        let user_id = rustix::process::geteuid().as_raw();
        for (server_host, client_host) in [
            ("127.0.0.1", "127.0.0.1"),
            ("::1", "::1"),
            ("127.0.0.1", "::ffff:127.0.0.1"),
        ] {
            if client_host.contains(':') && TcpListener::bind("[::1]:0").is_err() {
                continue;
            }
            let listener = TcpListener::bind((server_host, 0)).unwrap();
            let server = listener.local_addr().unwrap();
            let client = TcpStream::connect((client_host, server.port())).unwrap();
            let (_stream, address) = listener.accept().unwrap();
            let peer = Peer::new(address, server);
            assert_eq!(peer.query_kernel().unwrap(), Some(user_id), "{client_host}");
            // The kernel can skip a line of a table that changes during the read.
            assert_eq!(
                (0..20).find_map(|_| peer.search_socket_tables().unwrap()),
                Some(user_id),
                "{client_host}"
            );
            drop(client);
            assert_eq!(peer.get_user_id(), None, "{client_host}");
        }
    }
}
