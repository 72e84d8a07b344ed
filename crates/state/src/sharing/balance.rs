//! How many partitions each worker is due.

/// Divides `total` within one of even among workers that now have `held`, oldest worker first.
///
/// The odd ones go first to workers that would otherwise have to release them, so the fewest move.
/// No step towards these quotas changes them, so workers that look at different moments agree.
pub(super) fn quotas(total: usize, held: &[usize]) -> Vec<usize> {
    let (even, odd) = (total / held.len(), total % held.len());
    let (above, others): (Vec<usize>, Vec<usize>) =
        (0..held.len()).partition(|&at| held[at] > even);
    let mut quotas = vec![even; held.len()];
    for at in above.into_iter().chain(others).take(odd) {
        quotas[at] += 1;
    }
    quotas
}

/// As [`quotas`], but a worker that `is_idle` gets nothing new, and keeps at most an even share. If all
/// are idle, none counts as such.
pub(super) fn quotas_without_idle(total: usize, held: &[usize], is_idle: &[bool]) -> Vec<usize> {
    let (idle, active): (Vec<usize>, Vec<usize>) = (0..held.len()).partition(|&at| is_idle[at]);
    if active.is_empty() {
        return quotas(total, held);
    }
    let most = total.div_ceil(held.len());
    let mut all: Vec<usize> = held.iter().map(|&count| count.min(most)).collect();
    let kept: usize = idle.iter().map(|&at| all[at]).sum();
    let active_held: Vec<usize> = active.iter().map(|&at| held[at]).collect();
    let shares = quotas(total.saturating_sub(kept), &active_held);
    for (at, quota) in active.into_iter().zip(shares) {
        all[at] = quota;
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_step_towards_the_quotas_changes_them() {
        let holdings = (0..6_usize.pow(4)).map(|n| [n % 6, n / 6 % 6, n / 36 % 6, n / 216]);
        for (held, free) in holdings.flat_map(|held| (0..6).map(move |free| (held, free))) {
            let total = held.iter().sum::<usize>() + free;
            let due = quotas(total, &held);
            assert_eq!(due.iter().sum::<usize>(), total);
            for at in (0..4).filter(|&at| held[at] != due[at]) {
                let mut next = held;
                next[at] = if held[at] < due[at] {
                    held[at] + 1
                } else {
                    held[at] - 1
                };
                assert_eq!(quotas(total, &next), due, "{held:?} to {next:?} of {total}");
            }
        }
    }
}
