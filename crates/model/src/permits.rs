//! A semaphore that serves whoever is due first, as a peer's queue and its permits do.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use crate::clock::{Task, me, wake};

pub struct Permits {
    free: Cell<usize>,
    waiting: RefCell<Vec<Rc<Ticket>>>,
}

struct Ticket {
    due: f64,
    is_granted: Cell<bool>,
    task: Rc<Task>,
}

pub struct Permit<'a>(&'a Permits, Rc<Ticket>);

impl Permits {
    pub fn new(free: usize) -> Permits {
        Permits { free: Cell::new(free), waiting: RefCell::default() }
    }

    pub fn is_free(&self) -> bool {
        self.free.get() > 0
    }

    pub fn is_wanted_before(&self, due: f64) -> bool {
        self.waiting.borrow().first().is_some_and(|it| it.due < due)
    }

    pub async fn take(&self, due: f64) -> Permit<'_> {
        let permit = Permit(self, Rc::new(Ticket { due, is_granted: Cell::new(self.is_free()), task: me() }));
        if self.is_free() {
            self.free.set(self.free.get() - 1);
        } else {
            let place = self.waiting.borrow().partition_point(|it| it.due <= due);
            self.waiting.borrow_mut().insert(place, permit.1.clone());
        }
        poll_fn(|_| if permit.1.is_granted.get() { Poll::Ready(()) } else { Poll::Pending }).await;
        permit
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting.borrow_mut();
        if !self.1.is_granted.get() {
            waiting.retain(|it| !Rc::ptr_eq(it, &self.1));
        } else if waiting.is_empty() {
            self.0.free.set(self.0.free.get() + 1);
        } else {
            let next = waiting.remove(0);
            next.is_granted.set(true);
            wake(next.task.clone());
        }
    }
}
