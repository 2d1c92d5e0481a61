//! Has Linux cache the program's file in huge pages, which all peers that start afterwards share.
//!
//! A peer among many on a core finds nothing of its own in the processor when it wakes. It then runs a few hundred functions
//! once each, and with small pages nearly each takes a walk through its page tables. See journal/cold-code.md.

/// With fewer, the gain is not worth keeping all of the file in memory.
const PEERS_TO_A_CORE: usize = 8;

/// It does nothing where the kernel, the file system or the program's layout does not allow it.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "no library of ours wraps this advice")]
pub fn ask_for(peers: usize) {
    use nix::libc;

    // SAFETY: it takes an integer and touches no memory.
    let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize;
    if peers < cores * PEERS_TO_A_CORE {
        return;
    }
    let (Ok(program), Ok(maps)) = (std::env::current_exe(), std::fs::read_to_string("/proc/self/maps"))
    else {
        return;
    };
    let read_only = |line: &str| {
        let (start, end) = line.split_once(" r-")?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    for range in maps.lines().filter(|line| line.ends_with(&*program.to_string_lossy())).filter_map(read_only)
    {
        // SAFETY: the range is mapped, and this advice changes nothing that can be read there.
        unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_COLLAPSE) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn ask_for(_peers: usize) {}
