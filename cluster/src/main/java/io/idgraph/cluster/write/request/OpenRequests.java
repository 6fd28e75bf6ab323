package io.idgraph.cluster.write.request;

import java.util.Arrays;

/**
 * The receipts of one gateway's open requests, in order of their numbers. Requests come nearly in that order, so one
 * array takes them with a cache miss or two and no garbage.
 */
final class OpenRequests {

    private static final int NUMBER = 0;
    private static final int SAVED = 1;
    private static final int RESULT_KEY = 2;
    private static final int FIELDS = 3;

    private long[] rows = {};
    private int first;
    private int size;

    int size() {
        return size;
    }

    long number(int index) {
        return rows[at(index) + NUMBER];
    }

    int saved(int index) {
        return (int) rows[at(index) + SAVED];
    }

    long resultKey(int index) {
        return rows[at(index) + RESULT_KEY];
    }

    void setResultKey(int index, long resultKey) {
        rows[at(index) + RESULT_KEY] = resultKey;
    }

    /** As {@link Arrays#binarySearch(long[], long)} gives it. */
    int indexOf(long number) {
        int high = size - 1;
        int low = size > 0 && number(high) < number ? size : 0;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (number(middle) == number) {
                return middle;
            }
            if (number(middle) < number) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    void put(long number, int saved, long resultKey) {
        int index = indexOf(number);
        if (index < 0) {
            index = -index - 1;
            makeRoomAt(index);
        }
        rows[at(index) + NUMBER] = number;
        rows[at(index) + SAVED] = saved;
        setResultKey(index, resultKey);
    }

    void dropBelow(long number) {
        while (size > 0 && number(0) < number) {
            first++;
            size--;
        }
        if (rows.length > 4 * roomWanted()) {
            resize();
        }
    }

    private void makeRoomAt(int index) {
        if (at(size) == rows.length) {
            resize();
        }
        System.arraycopy(rows, at(index), rows, at(index + 1), (size - index) * FIELDS);
        size++;
    }

    private void resize() {
        rows = Arrays.copyOfRange(rows, at(0), at(0) + roomWanted());
        first = 0;
    }

    private int roomWanted() {
        return 2 * (size + 1) * FIELDS;
    }

    private int at(int index) {
        return (first + index) * FIELDS;
    }
}
